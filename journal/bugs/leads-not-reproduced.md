# Leads that showed no bug

All were suspected by models reading the code.

| lead | what was tried |
|---|---|
| A call of over 27 KB would crash `frames.parts` | On 6,000 sensors, 64 channels of scattered readings gave messages of at most 13 KB, and a `top` of 3,000 gave 11 KB. Nothing bounds a call, though |
| A chain of 1,200 sensors or a star of 3,000 hangs | Four rounds took 8 s and 183 s. Neither mesh fits a round, so most sensors are unreached |
