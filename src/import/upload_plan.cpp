#include "import/upload_plan.hpp"

#include <map>
#include <ranges>
#include <regex>

#include <boost/algorithm/string.hpp>

#include "core/unicode.hpp"
#include "import/local_names.hpp"
#include "media/release/film_files.hpp"
#include "media/release/sidecar_files.hpp"

namespace playhead {
namespace {

namespace fs = std::filesystem;

/// A sample or trailer is at least this many times smaller than its film.
constexpr std::int64_t extra_size_factor = 4;

/// A file with what its name says, which is computed once.
struct NamedFile {
  ReleaseFile file;
  FileKind kind = FileKind::unknown;
  /// The result of fold_text().
  std::string stem;
  std::optional<EpisodeNumber> episode;
};
using NamedFiles = std::vector<const NamedFile*>;

/// Returns `stem`, and then each shorter sequence of its first words.
std::vector<std::string> list_word_prefixes(const std::string& stem) {
  std::vector<std::string> prefixes;
  for (std::size_t end = stem.size(); end != std::string::npos && end > 0; end = stem.rfind(' ', end - 1)) {
    prefixes.push_back(stem.substr(0, end));
  }
  return prefixes;
}

/// The files that may accompany the videos of one directory, by the video whose name they have.
struct Companions {
  std::map<std::string, NamedFiles> named;
  NamedFiles unnamed;
};

class Planner {
 public:
  Planner(const ReleaseFiles& files, const std::vector<Selection>& selections) : selections_(selections) {
    for (ReleaseFile file : files) {
      file.path = convert_path_to_utf8(file.path);
      const FileKind kind = guess_file_kind(file);
      const bool is_video =
          kind == FileKind::video || (is_named(file) && (kind == FileKind::unknown || get_extension(file) == "ogg"));
      const std::string stem = file.path.stem();
      files_.push_back({file, is_video ? FileKind::video : kind, fold_text(stem),
                        is_video ? find_episode_number(stem) : std::nullopt});
    }
    for (const NamedFile& named : files_) {
      if (named.file.size == 0) {
        reasons_[named.file.index] = "it is empty";
      } else if (named.file.path.filename().string().starts_with("._")) {
        reasons_[named.file.index] = "it holds the macOS attributes of another file";
      } else {
        (named.kind == FileKind::video ? videos_ : others_)[named.file.path.parent_path()].push_back(&named);
      }
    }
  }

  UploadPlan make_plan() {
    for (const auto& [directory, videos] : videos_) {
      add_directory(directory, select_films(directory, videos));
    }
    for (const NamedFile& named : files_) {
      const int index = named.file.index;
      if (!used_indexes_.contains(index) && selections_.at(index) != Selection::nearby) {
        plan_.skipped.push_back({index, reasons_.contains(index) ? reasons_.at(index) : explain_unused_file(named)});
      }
    }
    return std::move(plan_);
  }

 private:
  bool is_named(const ReleaseFile& file) const { return selections_.at(file.index) == Selection::named; }

  static std::string explain_unused_file(const NamedFile& named) {
    if (get_extension(named.file) == "torrent") {
      return "it is a torrent, which is added only if it is given by itself";
    }
    if (named.kind == FileKind::archive) {
      return "it is an archive; extract it first";
    }
    return named.kind == FileKind::unknown ? "its extension is not that of a video"
                                           : "it is no video and accompanies none";
  }

  bool has_larger_video(const fs::path& directory, std::int64_t size) const {
    return videos_.contains(directory) && std::ranges::any_of(videos_.at(directory), [size](const NamedFile* video) {
             return video->file.size > size;
           });
  }

  bool is_extra(const NamedFile& video) const {
    static const std::regex name_pattern("(.* )?(sample|trailer|teaser|featurette) ?\\d*|sample .*");
    static const std::regex directory_pattern(
        "samples?|trailers?|extras?|featurettes?|bonus|interviews|behind the scenes|deleted scenes");
    const fs::path directory = video.file.path.parent_path();
    return (std::regex_match(video.stem, name_pattern) &&
            has_larger_video(directory, extra_size_factor * video.file.size)) ||
           (has_larger_video(directory.parent_path(), video.file.size) &&
            std::regex_match(fold_text(directory.filename().string()), directory_pattern));
  }

  /// Returns the videos that are films, selected or not.
  NamedFiles select_films(const fs::path& directory, const NamedFiles& videos) {
    ReleaseFiles disc_files;
    for (const NamedFile* video : videos) {
      if (is_disc_file(video->file.path)) {
        disc_files.push_back(video->file);
      }
    }
    const int main_index = disc_files.empty() ? -1 : list_main_files(disc_files).front().index;
    NamedFiles films;
    for (const NamedFile* video : videos) {
      if (!is_named(video->file) && is_disc_file(video->file.path) && video->file.index != main_index) {
        reasons_[video->file.index] = fmt::format("it is not the main title of the disc in {}", directory.string());
      } else if (!is_named(video->file) && is_extra(*video)) {
        reasons_[video->file.index] =
            "its name marks it as a sample, trailer or other extra; give it by itself to add it";
      } else {
        films.push_back(video);
      }
    }
    return films;
  }

  /// Returns the files other than videos in `directory`, and in the directories shortly below it that have no videos.
  NamedFiles list_nearby_files(const fs::path& directory) const {
    NamedFiles nearby;
    for (auto next = others_.lower_bound(directory); next != others_.end(); ++next) {
      const auto [own_end, below] = std::ranges::mismatch(directory, next->first);
      if (own_end != directory.end()) {
        break;
      }
      const auto depth = std::distance(below, next->first.end());
      if (depth == 0 || (depth <= maximum_sidecar_depth && !videos_.contains(next->first) &&
                         (depth == 1 || !videos_.contains(next->first.parent_path())))) {
        nearby.insert(nearby.end(), next->second.begin(), next->second.end());
      }
    }
    return nearby;
  }

  Companions sort_companions(const fs::path& directory) const {
    Companions companions;
    for (const NamedFile* video : videos_.at(directory)) {
      companions.named[video->stem];
    }
    for (const NamedFile* file : list_nearby_files(directory)) {
      std::vector<std::string> names = list_word_prefixes(file->stem);
      if (file->file.path.parent_path() != directory) {
        names.push_back(fold_text(file->file.path.parent_path().filename().string()));
      }
      const auto name =
          std::ranges::find_if(names, [&](const std::string& stem) { return companions.named.contains(stem); });
      // Unlike a torrent, a local directory may have unrelated subdirectories.
      static const std::regex directory_pattern("sub|font|audio|sound|dub|attachment", std::regex::icase);
      const std::string subdirectory = file->file.path.parent_path().string().substr(directory.native().size());
      if (name != names.end()) {
        companions.named.at(*name).push_back(file);
      } else if (subdirectory.empty() || std::regex_search(subdirectory, directory_pattern)) {
        companions.unnamed.push_back(file);
      }
    }
    return companions;
  }

  void add_directory(const fs::path& directory, const NamedFiles& films) {
    const Companions companions = sort_companions(directory);
    ReleaseFiles film_files;
    std::ranges::transform(films, std::back_inserter(film_files), &NamedFile::file);
    const std::vector<LocalName> names = name_local_films(film_files);
    const auto have_different_titles = [](const LocalName& left, const LocalName& right) {
      return split_edition(left.name).first != split_edition(right.name).first;
    };
    const bool are_editions = std::ranges::adjacent_find(names, have_different_titles) == names.end();
    for (std::size_t index = 0; index < films.size(); ++index) {
      const ReleaseFile& video = films[index]->file;
      if (selections_.at(video.index) != Selection::nearby && !used_indexes_.contains(video.index)) {
        add_film(*films[index], names[index], list_rivals(*films[index], films), are_editions, companions);
      }
    }
  }

  /// Returns the few other films that decide whether a file without a film's name accompanies `film`.
  static NamedFiles list_rivals(const NamedFile& film, const NamedFiles& films) {
    NamedFiles rivals;
    for (const NamedFile* other : films) {
      const bool has_same_number = film.episode && other->episode && film.episode->episode == other->episode->episode;
      if (other != &film && (rivals.empty() || has_same_number) && !are_versions_of_one_video(film.file, other->file)) {
        rivals.push_back(other);
      }
    }
    return rivals;
  }

  /// `are_editions` says that `rivals` are editions of the same film, with which it shares a poster and an .nfo file.
  void add_film(const NamedFile& film, const LocalName& name, const NamedFiles& rivals, bool are_editions,
                const Companions& companions) {
    const fs::path directory = film.file.path.parent_path();
    ReleaseFiles candidates{film.file};
    const auto add_candidates = [&](const NamedFiles& files,
                                    const std::function<bool(const NamedFile&)>& is_candidate) {
      for (const NamedFile* file : files) {
        if (file != &film && is_candidate(*file)) {
          candidates.push_back(file->file);
        }
      }
    };
    const bool shares_directory = !rivals.empty() && !name.is_episode;
    add_candidates(companions.named.at(film.stem),
                   [](const NamedFile& file) { return file.kind != FileKind::unknown; });
    add_candidates(companions.unnamed, [&](const NamedFile& file) {
      const bool is_description = file.kind == FileKind::image || file.kind == FileKind::document;
      return file.kind == FileKind::font || (are_editions && is_description) ||
             (!shares_directory && file.kind != FileKind::unknown);
    });
    add_candidates(rivals, [](const NamedFile&) { return true; });
    add_candidates(videos_.at(directory), [&](const NamedFile& file) {
      return get_extension(film.file) == "vob" && is_disc_file(file.file.path) &&
             std::ranges::count(rivals, &file) == 0;
    });
    const bool uses_parent = name.home_directory != directory && others_.contains(name.home_directory);
    add_candidates(uses_parent ? others_.at(name.home_directory) : NamedFiles(), [](const NamedFile& file) {
      return file.kind == FileKind::image || file.kind == FileKind::document;
    });

    std::vector<int> indexes = list_appended_file_indexes(candidates, film.file);
    indexes.insert(indexes.begin(), film.file.index);
    for (const Sidecar& sidecar : find_sidecars(candidates, film.file)) {
      indexes.push_back(sidecar.file_index);
      if (sidecar.data_file_index) {
        indexes.push_back(*sidecar.data_file_index);
      }
    }
    PlannedFilm& planned =
        plan_.films.emplace_back(name.name, std::vector<PlannedFile>(), find_nfo_files(film, name, candidates));
    for (const int index : indexes) {
      const fs::path& path = files_.at(index).file.path;
      const fs::path relative_path = path.lexically_relative(directory);
      planned.files.push_back(
          {index, relative_path.empty() || *relative_path.begin() == ".." ? path.filename() : relative_path});
    }
    used_indexes_.insert(indexes.begin(), indexes.end());
    used_indexes_.insert(planned.nfo_indexes.begin(), planned.nfo_indexes.end());
  }

  std::vector<int> find_nfo_files(const NamedFile& film, const LocalName& name, const ReleaseFiles& candidates) const {
    NamedFiles nfo_files;
    for (const ReleaseFile& file : candidates) {
      if (get_extension(file) == "nfo") {
        nfo_files.push_back(&files_.at(file.index));
      }
    }
    std::vector<int> indexes;
    const auto add_file = [&](const std::string& stem) {
      const auto found = std::ranges::find(nfo_files, stem, &NamedFile::stem);
      if (found != nfo_files.end()) {
        indexes.push_back((*found)->file.index);
      }
      return found != nfo_files.end();
    };
    const auto disc = split_disc_title(clean_release_name(name.name));
    const bool is_episode = name.is_episode && !disc;
    if (is_episode) {
      add_file("tvshow");
    }
    // The only .nfo file of a release has any name.
    if (!add_file(film.stem) && !is_episode && !(disc && add_file(fold_text(disc->first))) && !add_file("movie") &&
        !add_file("video ts") && nfo_files.size() == 1 && !add_file("tvshow")) {
      indexes.push_back(nfo_files.front()->file.index);
    }
    return indexes;
  }

  const std::vector<Selection>& selections_;
  std::vector<NamedFile> files_;
  /// Both are by directory.
  std::map<fs::path, NamedFiles> videos_;
  std::map<fs::path, NamedFiles> others_;
  std::map<int, std::string> reasons_;
  std::set<int> used_indexes_;
  UploadPlan plan_;
};

}  // namespace

UploadPlan plan_upload(const ReleaseFiles& files, const std::vector<Selection>& selections) {
  return Planner(files, selections).make_plan();
}

}  // namespace playhead
