#include "swarm/libtorrent/memory_disk.hpp"

#include <libtorrent/disk_buffer_holder.hpp>
#include <libtorrent/file_storage.hpp>
#include <libtorrent/hasher.hpp>
#include <libtorrent/peer_request.hpp>

namespace playhead {
namespace {

// NOLINTBEGIN(readability-named-parameter): most parameters of the interface concern files.
class MemoryDisk final : public lt::disk_interface, lt::buffer_allocator_interface {
 public:
  template <typename... Results>
  using Handler = std::function<void(Results..., const lt::storage_error&)>;
  using Priorities = lt::aux::vector<lt::download_priority_t, lt::file_index_t>;

  MemoryDisk(lt::io_context& context, PieceBuffers& buffers) : context_(context), buffers_(buffers) {}

  lt::storage_holder new_torrent(const lt::storage_params& params, const std::shared_ptr<void>&) override {
    torrents_.emplace(next_index_, Torrent{params.files, params.path});
    return {next_index_++, *this};
  }

  void remove_torrent(lt::storage_index_t storage) override {
    buffers_.erase(torrents_.at(storage).save_path);
    torrents_.erase(storage);
  }

  bool async_write(lt::storage_index_t storage, const lt::peer_request& request, const char* data,
                   std::shared_ptr<lt::disk_observer>, Handler<> handler, lt::disk_job_flags_t) override {
    get_piece(storage, request.piece).replace(request.start, request.length, data, request.length);
    complete(std::move(handler));
    return false;
  }

  void async_read(lt::storage_index_t storage, const lt::peer_request& request, Handler<lt::disk_buffer_holder> handler,
                  lt::disk_job_flags_t) override {
    lt::disk_buffer_holder buffer(*this, new char[request.length], request.length);
    get_piece(storage, request.piece).copy(buffer.data(), request.length, request.start);
    complete(std::move(handler), std::move(buffer));
  }

  void free_disk_buffer(char* buffer) override { delete[] buffer; }

  void async_hash(lt::storage_index_t storage, lt::piece_index_t piece, lt::span<lt::sha256_hash> block_hashes,
                  lt::disk_job_flags_t flags, Handler<lt::piece_index_t, const lt::sha1_hash&> handler) override {
    for (int block = 0; block < block_hashes.size(); ++block) {
      block_hashes[block] = hash_block(storage, piece, block * block_size);
    }
    complete(std::move(handler), piece,
             (flags & v1_hash) ? lt::hasher(get_piece(storage, piece)).final() : lt::sha1_hash());
  }

  void async_hash2(lt::storage_index_t storage, lt::piece_index_t piece, int offset, lt::disk_job_flags_t,
                   Handler<lt::piece_index_t, const lt::sha256_hash&> handler) override {
    complete(std::move(handler), piece, hash_block(storage, piece, offset));
  }

  void async_check_files(lt::storage_index_t, const lt::add_torrent_params*,
                         lt::aux::vector<std::string, lt::file_index_t>, Handler<lt::status_t> handler) override {
    complete(std::move(handler), lt::status_t::no_error);
  }
  void async_move_storage(lt::storage_index_t, std::string path, lt::move_flags_t,
                          Handler<lt::status_t, const std::string&> handler) override {
    complete(std::move(handler), lt::status_t::no_error, std::move(path));
  }
  void async_rename_file(lt::storage_index_t, lt::file_index_t file, std::string name,
                         Handler<const std::string&, lt::file_index_t> handler) override {
    complete(std::move(handler), std::move(name), file);
  }
  void async_delete_files(lt::storage_index_t, lt::remove_flags_t, Handler<> handler) override {
    complete(std::move(handler));
  }
  void async_set_file_priority(lt::storage_index_t, Priorities priorities,
                               std::function<void(const lt::storage_error&, Priorities)> handler) override {
    post_call(std::move(handler), lt::storage_error(), std::move(priorities));
  }
  void async_clear_piece(lt::storage_index_t, lt::piece_index_t piece,
                         std::function<void(lt::piece_index_t)> handler) override {
    post_call(std::move(handler), piece);
  }
  void async_release_files(lt::storage_index_t, std::function<void()> handler) override { post_call(handler); }
  void async_stop_torrent(lt::storage_index_t, std::function<void()> handler) override { post_call(handler); }
  void update_stats_counters(lt::counters&) const override {}
  std::vector<lt::open_file_state> get_status(lt::storage_index_t) const override { return {}; }
  void abort(bool) override {}
  void submit_jobs() override {}
  void settings_updated() override {}

 private:
  struct Torrent {
    const lt::file_storage& files;
    std::string save_path;
  };

  std::string& get_piece(lt::storage_index_t storage, lt::piece_index_t piece) {
    const Torrent& torrent = torrents_.at(storage);
    // Zeros, because libtorrent does not write the blocks of pad files.
    return buffers_[torrent.save_path].try_emplace(PieceIndex(piece), torrent.files.piece_size(piece), 0).first->second;
  }

  lt::sha256_hash hash_block(lt::storage_index_t storage, lt::piece_index_t piece, std::int64_t offset) {
    const std::int64_t size = std::min(block_size, torrents_.at(storage).files.piece_size2(piece) - offset);
    return lt::hasher256(std::string_view(get_piece(storage, piece)).substr(offset, size)).final();
  }

  void post_call(auto handler, auto... arguments) {
    if (handler) {
      lt::post(context_, [handler = std::move(handler), ... arguments = std::move(arguments)]() mutable {
        handler(std::move(arguments)...);
      });
    }
  }

  void complete(auto handler, auto... results) {
    post_call(std::move(handler), std::move(results)..., lt::storage_error());
  }

  lt::io_context& context_;
  PieceBuffers& buffers_;
  std::map<lt::storage_index_t, Torrent> torrents_;
  lt::storage_index_t next_index_{0};
};
// NOLINTEND(readability-named-parameter)

}  // namespace

std::unique_ptr<lt::disk_interface> make_memory_disk(lt::io_context& context, PieceBuffers& buffers) {
  return std::make_unique<MemoryDisk>(context, buffers);
}

}  // namespace playhead
