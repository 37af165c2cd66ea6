cimport cython

ctypedef long long number_t

cdef number_t FREQUENCIES, _LENGTH, _NODE_STRIDE
cdef bytes _SEQUENCE
cdef tuple _RETRY_STEPS

cpdef int frequency(number_t node, number_t slot) except -1
cpdef int retry_frequency(number_t node, number_t first, int attempt) except -1
@cython.locals(start=number_t, slot=number_t)
cpdef list cells(number_t node, number_t base, slots)
