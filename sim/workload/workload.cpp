#include "sim/workload/workload.hpp"
