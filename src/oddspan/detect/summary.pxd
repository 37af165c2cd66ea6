cimport cython

from oddspan.detect.bits cimport Reader, Writer, word_t
from oddspan.detect.cells cimport CellCounts, total_of

ctypedef long long number_t

@cython.locals(counts=CellCounts, start=Py_ssize_t, stop=Py_ssize_t, row=Py_ssize_t, value=number_t)
@cython.locals(low=number_t, high=number_t, width=number_t, base=number_t, place=number_t)
cdef dict _tally(lane, readings)
@cython.locals(total=CellCounts, row=Py_ssize_t, cell=number_t, start=number_t, stop=number_t, base=number_t)
cdef CellCounts _widen(lane, kind, CellCounts counts, int shift, int wider)
@cython.locals(source=Reader, counts=CellCounts, shift=object, base=object)
cpdef decode_summary(query, data)
cdef _write_named_cells(Writer out, list cells, origin)
cdef list _read_named_cells(Reader source, scale)
@cython.locals(readings=number_t, ceiling=number_t, count=number_t, row=Py_ssize_t)
cdef _write_counts(Writer out, CellCounts counts, origin, number_t cap)
@cython.locals(row=Py_ssize_t, cell=number_t, count=number_t, usual=number_t, cells=list, held=list)
cdef _write_crowded(Writer out, CellCounts counts, origin, number_t ceiling)
@cython.locals(readings=word_t, size=number_t, shift=int, counts=CellCounts, cell=number_t)
cdef CellCounts _read_gaps(Reader source, scale)
@cython.locals(ceiling=number_t, count=number_t, shift=int, counts=CellCounts, cell=number_t)
@cython.locals(start=number_t, stop=number_t, full_from=number_t, full_stop=number_t, usual=number_t, row=number_t)
cdef CellCounts _read_crowded(Reader source, scale, most)
