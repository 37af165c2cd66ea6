cimport cython

ctypedef long long[::1] words_t

@cython.final
cdef class CellCounts:
    cdef long long[::1] _words
    cdef readonly Py_ssize_t size

    @cython.locals(at=Py_ssize_t)
    cpdef void add(self, long long cell, long long count)
    cpdef long long cell(self, Py_ssize_t row)
    cpdef long long count(self, Py_ssize_t row)
    @cython.locals(low=Py_ssize_t, high=Py_ssize_t, middle=Py_ssize_t, first=cython.longlong)
    cpdef bint touches(self, firsts, lasts)

@cython.locals(total=CellCounts, left=Py_ssize_t, right=Py_ssize_t)
cdef CellCounts _plus(CellCounts one, CellCounts other)
@cython.locals(part=CellCounts, lowest=cython.longlong, highest=cython.longlong, rows=Py_ssize_t)
cpdef CellCounts total_of(list parts)
@cython.locals(part=CellCounts, total=CellCounts, sums=words_t, row=Py_ssize_t)
cdef CellCounts _side_by_side(list parts, long long lowest, Py_ssize_t cells)
