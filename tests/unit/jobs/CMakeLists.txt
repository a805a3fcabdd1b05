playhead_add_test(jobs playhead_jobs playhead_worker)
add_dependencies(jobs_test playhead-worker)
