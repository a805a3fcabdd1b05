# Fitting CI on eight cores

**Problem.** CI took 38 minutes on 32 cores, and had to fit in 90 on eight. No test may be dropped or eased.

## Compiling and linting

Eight sampled files took 15 s each to compile and 11 s to lint, on average. Two thirds of the compiler's time was its front end: parsing Asio, nlohmann's JSON and
the project's headers, and instantiating the same templates in each of about 890 files. So the build would need some 210 core-minutes, and the linter 150.

| Option | Result |
|---|---|
| A precompiled header of the libraries and `src/core` | Three files compiled in 9 to 11 s instead of 15 to 18, and linted in 9 s instead of 11 to 13. It needs equal options in all targets, and the linter, which is a newer clang, needs its own. Not used |
| The same with `-fpch-codegen` | 6% less again. Not used |
| **Unity batches of 12 files** | The whole build takes 51 core-minutes, 7.6 minutes on eight cores. About 100 file-local names had to become unique within their target. An edit of one file now compiles its batch, but one of a header costs far less |
| Linting the unity files | Not tried: clang reports unused constants, using-declarations and aliases only in the main file, so those checks would stop without a message |
| **Linting each target's concatenated sources** | `scripts/run_clang_tidy.py`. It drops repeated includes, using-declarations and aliases, so one of the last two is reported as unused only if no file of the target uses it |

## Unit tests

A profile of two seeded fault tests showed a third of their CPU time in the kernel, mostly in ext4's allocation of inodes, and over a tenth in glibc's allocator. With their files in memory and
the host's own allocator, they took 0.9 and 1.9 s of CPU time instead of 2.9 and 4.4. We did not measure the two changes apart.

## System tests

On overloaded cores, 1,443 tests without a browser took about 8,700 s in all and 3,400 s of CPU time. At a load average of 20 to 45, only one failed, for
[a race in the harness](bugs/ci-first-frame-and-mpv-socket.md). So they now get one core each instead of two. The browser tests keep two, and run afterwards, because pytest's order would
otherwise put all of them side by side at the end.

## Result

One run of `.ci/run` on eight cores, which at times lost a quarter of their time to the hypervisor. The packages were installed and the build was current; they add about 2 and 8 minutes, for 63 in all.

| Stage | Minutes |
|---|---|
| Lint, of which clang-tidy needs 27 core-minutes | 6 |
| 2,708 unit tests | 12 |
| 1,452 system tests | 19 |
| 261 browser tests | 16 |
