cimport cython

from oddspan.mesh.collect cimport cell_frames
from oddspan.mesh.collect.cargo cimport Cargo
from oddspan.mesh.mac.hopping cimport retry_frequency

ctypedef long long number_t

cdef int MORE, LACKING, RETRIES, ABSENT_ROUNDS
cdef double _MOST_DOUBTS, _DOUBT_MEMORY, _STORMY_LOSSES

cdef class _Roll:
    cdef public object to
    cdef public list first_tries
    cdef public set failed, vacant, due, promised, followers
    cdef public dict absent, pieces
    cdef public double losses

cdef class Parent:
    cdef public object _link, _kinds, _word
    cdef public number_t _round, _had
    cdef public dict _received, _known, _rolls
    cdef public set _unfinished
    cdef public int _retries, _echo, _told
    cdef public bint _is_moving
    cdef public double _doubts
    cdef public object summons

    cpdef bint _take(self, sender, bytes body, Cargo cargo) except -1
