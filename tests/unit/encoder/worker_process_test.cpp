#include "encoder/worker_process.hpp"

#include <sys/socket.h>

#include "core/hash.hpp"
#include "support/error_matchers.hpp"
#include "support/temporary_directory.hpp"

namespace playhead {
namespace {

using testing::HasSubstr;

/// Runs shell scripts in place of a worker, as a decoder that a film has compromised might behave.
struct FaultyWorkerTest : testing::Test {
  ~FaultyWorkerTest() override { loop.shut_down(); }

  WorkerResult run_script(const std::string& script, const std::stop_token& stop = {}) {
    WorkerProcess worker(loop, options, {.arguments = {"sh", "-c", script}});
    return run_until_complete(loop, worker.run_job({}, stop));
  }

  /// The worker sends `frames` and then runs `script`.
  WorkerResult replay_frames(const std::string& frames, const std::string& script = "exec sleep 600") {
    const std::filesystem::path path = directory.get_path() / "frames";
    write_file(path, frames);
    return run_script(fmt::format("head -c 1 <&3; cat '{}' >&3; {}", path.string(), script));
  }

  TemporaryDirectory directory;
  EncoderOptions options{.hang_timeout = 60s};
  EventLoop loop;
};

std::string make_frame(MessageType type, const std::string& body, std::uint32_t payload_size = 0,
                       bool is_shared = false) {
  const FrameHeader header{type, static_cast<std::uint32_t>(body.size()), payload_size, is_shared ? 1U : 0U};
  return std::string(reinterpret_cast<const char*>(&header), sizeof header) + body;
}

auto has_failure(ErrorCode code, const std::string& message) {
  return testing::Field(&WorkerResult::failure,
                        testing::Optional(testing::AllOf(testing::Property(&Error::get_code, code),
                                                         testing::Property(&Error::what, HasSubstr(message)))));
}

TEST(MessageChannelTest, PayloadsArriveInOrderWhetherOrNotTheSharedMemoryIsFree) {
  std::array<int, 2> sockets{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()), 0);
  const FileDescriptor memory = SharedPayloads::create_memory();
  MessageChannel host(FileDescriptor{sockets[0]}, {memory, SharedPayloads::Side::host});
  MessageChannel worker(FileDescriptor{sockets[1]}, {memory, SharedPayloads::Side::worker});
  for (const auto& [sender, receiver] : {std::pair(&host, &worker), {&worker, &host}, {&host, &worker}}) {
    const Bytes first(generate_random_bytes(5 << 20));
    sender->enqueue({MessageType::data, nullptr, first});
    EXPECT_TRUE(sender->flush(MessageChannel::Mode::non_blocking)) << "the socket's buffer is smaller";
    const Bytes second(generate_random_bytes(1 << 20));
    sender->enqueue({MessageType::data, nullptr, second});
    for (const Bytes& expected : {first, second}) {
      std::optional<WorkerMessage> message;
      while (!message) {
        sender->flush(MessageChannel::Mode::non_blocking);
        message = receiver->receive(MessageChannel::Mode::non_blocking);
      }
      EXPECT_TRUE(message->payload == expected);
    }
  }
}

TEST_F(FaultyWorkerTest, MalformedMessagesAreProtocolViolations) {
  for (const std::string& frames :
       {make_frame(MessageType::output, R"("720p")", MessageChannel::maximum_payload_size + 1),
        make_frame(MessageType::output, R"("720p")", SharedPayloads::region_size, true),
        make_frame(MessageType::progress, std::string(MessageChannel::maximum_body_size, ' ') + "1"),
        make_frame(MessageType::output, R"("720p")"), make_frame(MessageType::progress, "{"),
        make_frame(MessageType::done, std::string(8000, '[') + std::string(8000, ']')),
        make_frame(MessageType::load_index, "null"), make_frame(MessageType::job, "null")}) {
    EXPECT_THAT(replay_frames(make_frame(MessageType::progress, "0") + frames),
                has_failure(ErrorCode::encoder_failed, "protocol violation"));
  }
}

TEST_F(FaultyWorkerTest, OnlyErrorCodesAboutTheSourceArePassedOn) {
  const auto report_error = [this](ErrorCode code) {
    return replay_frames(make_frame(MessageType::failed, dump_json(Error(code, "the cause").to_json())));
  };
  EXPECT_THAT(report_error(ErrorCode::source_damaged), has_failure(ErrorCode::source_damaged, "the cause"));
  EXPECT_THAT(report_error(ErrorCode::unauthorized), has_failure(ErrorCode::encoder_failed, "the cause"));
}

TEST_F(FaultyWorkerTest, UnrequestedOutputsAreRejected) {
  WorkerResult result =
      replay_frames(make_frame(MessageType::output, R"("../other")", 1) + "x" + make_frame(MessageType::done, "1"));
  ASSERT_FALSE(result.failure);
  result.require_outputs({RenditionId("720p")});
  EXPECT_THAT(result, has_failure(ErrorCode::encoder_failed, "720p"));
}

TEST_F(FaultyWorkerTest, ACrashMayBeCausedByTheSourceButAnExternalKillOrAFailedStartIsNot) {
  const std::string progress = make_frame(MessageType::progress, "0.5");
  EXPECT_THAT(replay_frames(progress, "exit 9"), has_failure(ErrorCode::encoder_failed, "exit code 9"));
  EXPECT_THAT([&] { replay_frames(progress, "kill -KILL $$"); }, throws_error(ErrorCode::encoder_failed));
  EXPECT_THAT([&] { run_script("exit 1"); }, throws_error(ErrorCode::encoder_failed));
}

TEST_F(FaultyWorkerTest, AWorkerThatStopsInTheMiddleOfAMessageIsKilled) {
  options.hang_timeout = 2s;
  EXPECT_THAT(replay_frames(make_frame(MessageType::progress, "0") + make_frame(MessageType::output, R"("720p")", 9)),
              has_failure(ErrorCode::encoder_failed, "no progress"));
}

TEST_F(FaultyWorkerTest, AWorkerThatIgnoresACancellationIsKilled) {
  options.hang_timeout = 1h;
  const std::stop_source cancellation;
  cancellation.request_stop();
  EXPECT_THAT([&] { run_script("exec sleep 3600", cancellation.get_token()); }, throws_error(ErrorCode::cancelled));
}

TEST_F(FaultyWorkerTest, APauseDoesNotStopAWorkerFromConfirmingACancellation) {
  options.cancel_timeout = 30s;
  const std::filesystem::path path = directory.get_path() / "frames";
  const std::string script =
      fmt::format("until [ -s '{0}' ]; do sleep 0.01; done; cat '{0}' >&3; exec sleep 600", path.string());
  WorkerProcess worker(loop, options, {.arguments = {"sh", "-c", script}});
  const std::stop_source cancellation;
  cancellation.request_stop();
  const Subscription timer = loop.schedule(loop.now() + 100ms, [&] {
    worker.set_paused(true);
    write_file(path, make_frame(MessageType::done, "0"));
  });
  EXPECT_THAT([&] { run_until_complete(loop, worker.run_job({}, cancellation.get_token())); },
              throws_error(ErrorCode::cancelled));
  EXPECT_FALSE(worker.has_exited());
}

}  // namespace
}  // namespace playhead
