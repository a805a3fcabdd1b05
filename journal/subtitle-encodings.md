# The encoding of subtitles that are not Unicode

## Problem

uchardet has models for few languages, so it takes Lithuanian for Windows-1252, and it cannot see one Polish name in English text
([M104](bugs/m104-polish-name-in-english-subtitles.md)). Each earlier fix was a rule for one pair of code pages, and M104 was the
regression of one such rule.

## Method

Debian's message catalogues gave lines of 13 to 69 characters with a letter outside ASCII, in 28 pairs of a language and a
code page. Each cell is 560 random texts, of which the table counts those that did not convert back exactly. They are program
messages, not dialogue.

| Text | Before: tagged, untagged | After, same seed | After, a new seed |
|---|---|---|---|
| 1 line | 16, 43 | 10, 32 | 11, 31 |
| 5 lines | 0, 21 | 0, 2 | 0, 1 |
| 30 lines | 0, 25 | 0, 5 | 0, 4 |
| 100 lines | 0, 0 | 0, 0 | 0, 0 |
| 3 lines, 100 times | 0, 20 | 0, 3 | 0, 5 |

## Decision

One check follows the detector. Among the Latin code pages, it looks only at the characters that two of them decode differently.
The other page wins if it spells them, and 95% of the rest, in the alphabet of one language (ICU's exemplar characters), while a
quarter of them fit no language of the detected page. That gained all of the untagged cells. The tagged ones come from giving
traditional Chinese its own code page, which matters now that Matroska's `zh-Hant` is read.

The first version let one language explain the differing characters and another the rest. Spanish with the name "Cœur" then became
Polish ("Cśur", "Seńal") in 1 of 20 texts of 30 lines, even with its tag.

What remains is mostly one line: tagged Russian in KOI8-R (10 of the 10 or 11), which the tag deliberately turns into Windows-1251, and
Lithuanian whose few letters also spell a Western word. No rule is right for both readings of such bytes, so this is a stated limit.
