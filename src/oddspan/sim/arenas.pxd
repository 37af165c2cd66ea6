cimport cython

@cython.final
cdef class Arenas:
    cdef int _sensors

    cpdef void fetch(self, int row, int following) noexcept
    cpdef void enter(self, int row) noexcept
    cpdef void leave(self) noexcept
