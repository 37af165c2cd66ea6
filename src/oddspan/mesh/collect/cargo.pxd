cimport cython

@cython.final
cdef class Cargo:
    cdef public dict values, notes
    cdef public list reports
    cdef public bint more, eager
    cdef public object call, proposal, proposals, complainers, trail

    @cython.locals(key=object)
    cpdef remove(self, Cargo load)
