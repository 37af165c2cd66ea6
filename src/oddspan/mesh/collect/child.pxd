cimport cython

from oddspan.mesh.collect.cargo cimport Cargo
from oddspan.mesh.mac.hopping cimport retry_frequency

ctypedef long long number_t

cdef int MORE, LACKING, RETRIES, ABSENT_ROUNDS, LARGE_CELLS, _FEW_PART, _SILENT_ROUNDS, _REMINDING_ROUNDS
cdef double _STORMY_LOSSES

cdef class Child:
    cdef public object _link, _kinds, _to
    cdef public number_t _round, _stormy
    cdef public dict _known, _first, _confirmed
    cdef public Cargo _load
    cdef public list _first_tries
    cdef public int _flags, _echo
    cdef public bint _is_whole, _failed, _failed_before, is_lacked
    cdef public double _losses, _told
    cdef public number_t rounds, failures, silent_rounds
    cdef public object notice, summons

    @cython.locals(load=Cargo, doubted=Cargo, known=dict)
    cdef tuple _pack(self, seat, int shift, Cargo cargo, int flags)
