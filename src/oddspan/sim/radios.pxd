cimport cython

from oddspan.sim.arenas cimport Arenas
from oddspan.sim.links cimport LossyLinks
from oddspan.sim.node cimport Node

ctypedef long long number_t

cdef int NO_STEP, SAMPLE, SEND, LISTEN, LISTEN_ALL, SCAN, WAIT, TAKE_TIME, CHARGE, WAKES, SENDS, ENDS
cdef number_t NEVER, _ANY_CELL, FREQUENCIES, MAX_PAYLOAD, TUNED_CELLS
cdef number_t _SEND_CHARGE, _SEND_BYTE_CHARGE, _RECEIVE_CHARGE, _RECEIVE_BYTE_CHARGE, _IDLE_CHARGE
cdef double GUARD_SLOTS

@cython.final
cdef class Radios:
    cdef readonly object agenda, airtime, motions
    cdef public object raw
    cdef readonly Arenas arenas
    cdef public number_t steady_until
    cdef dict _nodes
    cdef list _by_row
    cdef LossyLinks _links
    cdef object _border, _meters, _trace, _purpose
    cdef number_t[::1] _next_cells
    cdef int[::1] _listener_rows

    @cython.locals(cell=number_t)
    cpdef resume(self, Node node, result, number_t earliest, heard_error=*)
    cdef _step(self, Node node, result, number_t earliest, heard_error)
    cdef tuple _take_step(self, Node node, result)
    @cython.locals(node=Node, following=Node)
    cdef Node _begin_turn(self, list nodes, number_t index)
    cdef _enter(self, Node node, slot, int queue)
    cdef _at_once(self, Node node, int kind, number_t earliest, heard_error)
    cdef _skip_overrun(self, Node node, earliest)
    @cython.locals(index=number_t, cell=number_t, slot=number_t, last=number_t)
    cdef _tune(self, Node node)
    @cython.locals(node=Node, due=dict)
    cpdef reach_border(self, number_t slot, number_t until)
    cpdef start_scan(self, Node node, slot)
    cpdef settle(self, Node node, number_t before)
    cdef _charge_cells(self, Node node, number_t count)
    cpdef cancel(self, Node node, slot)
    @cython.locals(node=Node, payload_bytes=number_t)
    cpdef transmit(self, slot, dict senders)
    @cython.locals(node=Node, frame=tuple, cell=number_t, first=number_t, way=number_t)
    @cython.locals(error=double, sender_error=double, index=number_t, alone=tuple)
    cpdef hear(self, number_t slot, list frames)
    @cython.locals(own=number_t, start=number_t)
    cdef bint _is_tuned(self, Node node, number_t cell) except -1
    cdef bint _receive(self, Node node, tuple frame) except -1
    cdef _scan_hears(self, Node node, tuple frame)
    @cython.locals(node=Node, index=number_t)
    cpdef end_listens(self, number_t slot, dict ends)
    @cython.locals(node=Node, index=number_t, step=tuple)
    cpdef wake(self, number_t slot, dict wakes, list readings)
    @cython.locals(node=Node)
    cpdef end_sends(self, number_t slot, dict senders, dict acknowledged)
    @cython.locals(node=Node)
    cpdef take_charges(self, slot)
