#pragma once

#include "catalogue/catalogue.hpp"
#include "core/future.hpp"
#include "core/semaphore.hpp"
#include "encoder/worker_launcher.hpp"
#include "indexing/film_indexes.hpp"
#include "media/scan_result.hpp"
#include "net/rpc/rpc.hpp"
#include "source/film_source_manager.hpp"

namespace playhead {

/// Has `holder` scan the film's source against its current index, and returns the result. The scan ends soon after this
/// call does. Throws ErrorCode::not_owner if the holder has another index, or the failure of the call or the scan.
Task<ScanResult> request_scan(Rpc& rpc, HostId holder, std::shared_ptr<const FilmRecord> film, std::stop_token stop);

/// Scans kept films for their owners: one at a time, from the library, in a worker with the lowest priority.
class ScanService {
 public:
  ScanService(Rpc& rpc, Catalogue& catalogue, FilmIndexes& indexes, FilmSourceManager& source_manager,
              const WorkerLauncher& launcher);

 private:
  /// A film and its track profile.
  using ScanKey = std::pair<FilmId, ProfileId>;

  struct Scan {
    Future<ScanResult> result;
    std::stop_source cancellation;
    Subscription expiry;
  };

  Task<ScanResult> handle_request(ScanKey key, RpcContext context);
  Task<ScanResult> scan_film(ScanKey key, std::stop_token stop);

  EventLoop& loop_;
  Catalogue& catalogue_;
  FilmIndexes& indexes_;
  FilmSourceManager& source_manager_;
  /// They tolerate a worker that gets no CPU time while the encoders need it all.
  EncoderOptions options_;
  WorkerLauncher launcher_;
  Semaphore process_permits_;
  /// The scans whose result no caller has received yet.
  std::map<ScanKey, Scan> scans_;
};

}  // namespace playhead
