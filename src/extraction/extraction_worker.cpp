#include "extraction/extraction_worker.hpp"

#include "core/scope_exit.hpp"

namespace playhead {
namespace {

constexpr Duration idle_timeout = 60s;

Task<> terminate_process(std::shared_ptr<WorkerProcess> process) { co_await process->terminate(); }

}  // namespace

Task<RenditionBytes> ExtractionWorker::make_outputs(EncodeRequest request, std::shared_ptr<const MediaIndex> media,
                                                    std::shared_ptr<SourceBuffer> buffer,
                                                    std::function<Task<>()> fill_buffer) {
  for (std::size_t failure_count = 0;; co_await fill_buffer()) {
    try {
      WorkerResult result =
          co_await run_job({request, buffer, media, std::bind_front(&SourceBuffer::get_file, buffer)});
      result.require_outputs(request, media->info);
      if (!result.failure) {
        co_return result.outputs;
      }
      co_await launcher_.throw_if_permanent(*result.failure, ++failure_count);
    } catch (const Error&) {
      if (!buffer->is_missing_bytes()) {
        throw;
      }
    }
  }
}

Task<WorkerResult> ExtractionWorker::run_job(WorkerJob job) {
  const Subscription permit = co_await permit_.acquire();
  idle_timer_ = {};
  if (!process_ || process_->has_exited()) {
    if (process_) {
      launcher_.report_failure();
    }
    process_ = std::make_shared<WorkerProcess>(loop_, launcher_.get_options(), launcher_.make_command(subcommand_));
  }
  const ScopeExit start_idle_timer([this] {
    idle_timer_ =
        loop_.schedule(loop_.now() + idle_timeout, [this] { loop_.spawn(terminate_process(std::move(process_))); });
  });
  co_return co_await process_->run_job(std::move(job), {});
}

}  // namespace playhead
