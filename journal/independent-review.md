# The independent audit

## The problem

The simulator's checker and the proxy were written from the same assumptions, and the simulator cannot cut a machine's
power, move its clock or drop its packets one way. So `audit/` has its own client, process recorder and checker, written
from the public interface without reading the simulator's viewer or checker. It uses the simulator only for films and
swarms.
