cimport cython

ctypedef unsigned long long word_t

cdef word_t _ONE, _ESCAPE, _MAX_BITS, _MAX_SHIFT
cdef int _STEP

@cython.locals(length=int)
cdef int _bit_length(word_t value) noexcept

@cython.final
cdef class Writer:
    cdef readonly bytearray _data
    cdef readonly word_t _window
    cdef readonly int _held

    @cython.locals(window=word_t, held=int, byte=cython.uchar)
    cdef void _put(self, word_t value, int width)
    cpdef void flag(self, bint value)
    @cython.locals(data=bytes)
    cpdef void fixed(self, value, word_t width)
    @cython.locals(code=word_t, width=int)
    cpdef void number(self, word_t value, int order=*)
    cpdef void blob(self, data)
    @cython.locals(count=Py_ssize_t, shift=int, value=word_t, quotient=word_t)
    cpdef void rice(self, values)
    @cython.locals(order=int)
    cpdef void numbers(self, values)
    @cython.locals(start=cython.longlong, last=cython.longlong, member=cython.longlong)
    cpdef void runs(self, members, origin)

@cython.final
cdef class Reader:
    cdef readonly bytes _data
    cdef readonly Py_ssize_t _next
    cdef readonly word_t _window
    cdef readonly int _held

    cpdef word_t bits_left(self) noexcept
    @cython.locals(byte=cython.uchar)
    cdef void _refill(self)
    @cython.locals(high=word_t, value=word_t)
    cdef word_t _take(self, int width)
    @cython.locals(zeros=word_t, held=int)
    cdef word_t _zeros(self)
    cpdef bint flag(self)
    @cython.locals(size=word_t)
    cpdef fixed(self, width)
    cdef bytes _bytes(self, word_t count)
    @cython.locals(zeros=word_t, width=word_t)
    cpdef word_t number(self, word_t order=*)
    @cython.locals(shift=word_t)
    cpdef int rice_shift(self, word_t count)
    @cython.locals(quotient=word_t, excess=word_t)
    cpdef long long rice_code(self, int shift)
    @cython.locals(shift=int, size=Py_ssize_t)
    cpdef list rice(self, count)
    @cython.locals(shift=int, size=Py_ssize_t, place=Py_ssize_t, cells=cython.longlong[:], numbers=object)
    cpdef rice_array(self, count)
    @cython.locals(order=word_t, size=Py_ssize_t)
    cpdef list numbers(self, count)
    @cython.locals(count=object)
    cpdef list rising(self, origin=*)
    @cython.locals(breaks=object, lengths=list, gaps=list)
    cpdef list run_bounds(self, origin, most)
