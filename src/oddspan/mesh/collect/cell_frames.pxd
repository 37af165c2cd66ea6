cimport cython

from oddspan.mesh.collect.cargo cimport Cargo

cdef int MAX_PAYLOAD, FRAGMENT_BYTES, _FLAGGED, _SINCE_LAST, _PIECE

@cython.locals(codes=list)
cpdef bytes encode(dict held, dict notes, dict known, sender, kinds)
cpdef tuple decode(bytes body, dict known, sender, kinds)
@cython.locals(body=bytes)
cpdef list fit(Cargo load, dict known, Py_ssize_t cells, sender, kinds)
cpdef list flagged(list payloads, int flags)
cpdef int flags_of(bytes payload) except -1
cpdef bint is_upward(bytes payload) except -1
cpdef bint is_piece(bytes body) except -1
