# `image create` of an empty 8 TiB volume takes 11 s or more (open)

It had taken 18 to 54 s. A developer (a model) measured 11.4 s for an attached volume and 11.8 s for a detached one, on three cores.
The documents said that the time grows with the data.

**Cause.** Storage nodes answer allocation queries by chunk index, so the copy asks for each of 2,097,152 chunks. A paced query starts with 16 chunks and
doubles, so each region of 256 MiB takes three round trips in sequence: 98,304 in all.

**Not built.** Longer queries after an empty region would only lower the factor. One that reaches fragmented data reads hundreds of block tables in one
step, which [takes a neighbour's rate](block-status-starves-neighbour.md), and its paced remainder can outlast the 15 s after which a copy is deleted.
A fix needs a new request that lists a volume's chunks on a shard.

**Test.** `ImageCopyTest.HolesDoNotLengthenTheCopy` is an expected failure.
