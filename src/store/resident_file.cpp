#include "store/resident_file.hpp"

#include <algorithm>
#include <array>
#include <vector>

#include <fcntl.h>
#include <linux/magic.h>
#include <linux/openat2.h>
#include <sys/mman.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

namespace playhead {
namespace {

/// Unlike a read with RWF_NOWAIT, it starts no read-ahead, which waits for a slot in the disk's queue.
bool is_resident(const FileDescriptor& file, std::size_t size) {
  static const auto page_size = static_cast<std::size_t>(::sysconf(_SC_PAGESIZE));
  std::vector<unsigned char> pages((size + page_size - 1) / page_size);
  void* const mapping = ::mmap(nullptr, size, PROT_NONE, MAP_SHARED, file.get(), 0);
  if (mapping == MAP_FAILED) {
    return false;
  }
  const bool is_known = ::mincore(mapping, size, pages.data()) == 0;
  ::munmap(mapping, size);
  return is_known && std::ranges::all_of(pages, [](unsigned char flags) { return (flags & 1) != 0; });
}

}  // namespace

bool ResidentFile::is_supported(const std::filesystem::path& directory) {
  constexpr std::array<std::uint32_t, 3> types{EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC};
  struct statfs status{};
  return ::statfs(directory.c_str(), &status) == 0 &&
         std::ranges::count(types, static_cast<std::uint32_t>(status.f_type)) > 0;
}

std::optional<ResidentFile> ResidentFile::try_open(const std::string& path, std::size_t size) {
  // An update of the access time waits for the file system's journal.
  const open_how options{.flags = O_RDONLY | O_CLOEXEC | O_NOATIME | O_NONBLOCK, .resolve = RESOLVE_CACHED};
  FileDescriptor file(static_cast<int>(::syscall(SYS_openat2, AT_FDCWD, path.c_str(), &options, sizeof options)));
  if (file.get() < 0 || !is_resident(file, size)) {
    return std::nullopt;
  }
  return ResidentFile(std::move(file), size);
}

std::optional<Bytes> ResidentFile::try_read() const {
  // The further byte shows a file that has grown.
  const auto buffer = std::make_shared_for_overwrite<char[]>(size_ + 1);  // NOLINT(modernize-avoid-c-arrays)
  const iovec destination{buffer.get(), size_ + 1};
  if (std::cmp_not_equal(::preadv2(file_.get(), &destination, 1, 0, RWF_NOWAIT), size_)) {
    return std::nullopt;
  }
  return Bytes(buffer, {buffer.get(), size_});
}

}  // namespace playhead
