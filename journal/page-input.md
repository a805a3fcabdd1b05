# Presses, pasted links and messages in the pages

**Problem.** Use of the pages on a phone, and by an impatient operator, showed faults that each had one instance in a test already.

| Fault | Options | Chosen |
|---|---|---|
| The second press of a double tap lands on what the first uncovered: the seek bar below a poster or a menu item | A delay before each control accepts input would also slow deliberate presses. A check in each handler had been tried for the operator's buttons, and cannot stop a range input's own seek. | One listener for both pages drops a repeated press whose control differs from the first's. A mouse's repetition is the system's click count; a touch's is 350 ms and 30 px. |
| A link in angle brackets names the film `ID>` | Stripping brackets in the form misses a link that a mail program opens with the bracket | The fragment's `token` and `film` are cut to the characters of an identifier wherever they are read. |
| Subtitles are grey on a phone (level 122 of 255) | Native cues cannot be drawn above a sibling of the video | The gradient ends where the raised cues begin, and the tint of the whole picture is gone. |
| A second revocation of `Bob` no longer warned of `bob` | The page had taken the first revocation as proof that the name exists | The fleet knows no members, so the message says only what was done. The warning depends only on who is watching afterwards. |
| An action's error stays for good | Clearing it at the next successful poll would hide that the action failed | It stays during an outage, and for 10 s without one. |
| A link loses the chosen tracks | The bare file cannot carry a choice | A stream's URL, the `.m3u` file and the mpv command do. VLC ignores `input-slave` in a playlist as unsafe, and reads `sub-file` as a local path, so for a subtitle file it gets none. |
