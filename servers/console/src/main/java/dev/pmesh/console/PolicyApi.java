package dev.pmesh.console;

import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import dev.pmesh.audit.report.CopiesView;
import dev.pmesh.audit.report.Misspelling;
import dev.pmesh.audit.report.Moments;
import dev.pmesh.audit.report.Replay;
import dev.pmesh.control.root.PreviewRoom;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.internal.review.Diff;
import dev.pmesh.policy.internal.review.Reach;
import dev.pmesh.protocol.internal.link.OnBehalf;
import dev.pmesh.protocol.wire.ApproveRequest;
import dev.pmesh.protocol.wire.Change;
import dev.pmesh.protocol.wire.CommitRequest;
import dev.pmesh.protocol.wire.PolicyQuery;
import dev.pmesh.protocol.wire.ShadowRequest;
import dev.pmesh.protocol.wire.StoredPolicy;
import dev.pmesh.protocol.wire.VersionInfo;
import dev.pmesh.protocol.wire.WaiveRequest;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The policy's routes. A change is passed to the roots in its caller's name, and they judge it. */
record PolicyApi(Mesh mesh, PreviewRoom room) {
  record Version(
      long version, String committed, String author, String comment, List<String> approvedBy) {
    static Version of(VersionInfo info) {
      return new Version(
          info.getVersion(),
          Moments.format(Instant.ofEpochMilli(info.getCommittedMillis())),
          info.getAuthor(),
          info.getComment(),
          info.getApprovedByList());
    }
  }

  /** The replay is null if the audit did not answer, and the copies if the roots did not. */
  record Preview(long replaces, Diff diff, @Nullable Replay replay, @Nullable CopiesView copies) {}

  void addTo(Router router) {
    router.add("GET /api/v1/status", Audience.STAFF, exchange -> exchange.json(mesh.status()));
    router.add("GET /api/v1/policy", Audience.STAFF, mesh.heavy(this::text));
    router.add("GET /api/v1/policy/categories", Audience.STAFF, this::categories);
    router.add("GET /api/v1/policy/names", Audience.STAFF, this::names);
    router.add("GET /api/v1/policy/history", Audience.STAFF, this::history);
    router.add("GET /api/v1/policy/where", Audience.STAFF, mesh.heavy(this::where));
    router.add("GET /api/v1/policy/diff", Audience.STAFF, mesh.heavy(this::pastChange));
    router.add("POST /api/v1/policy/diff", Audience.STAFF, mesh.heavy(this::preview));
    router.add("POST /api/v1/policy/apply", Audience.KEY_HOLDERS, mesh.heavy(this::apply));
    router.add("POST /api/v1/policy/approve", Audience.KEY_HOLDERS, mesh.heavy(this::approve));
    router.add("POST /api/v1/policy/waive", Audience.KEY_HOLDERS, mesh.heavy(this::waive));
    router.add("POST /api/v1/policy/shadow", Audience.KEY_HOLDERS, mesh.heavy(this::shadow));
  }

  private void text(Exchange exchange) throws IOException {
    PolicyQuery query = query(exchange);
    StoredPolicy stored = mesh.admin.stored(query);
    if (query.hasAtMillis() && !stored.hasInfo()) {
      throw noPolicyYet();
    }
    exchange.json(stored.toBuilder().clearEncoded().build());
  }

  private void categories(Exchange exchange) throws IOException {
    exchange.json(Map.of("categories", mesh.policy().rules().categories().names()));
  }

  private void names(Exchange exchange) throws IOException {
    exchange.json(
        Map.of("names", Misspelling.containing(mesh.policy(), exchange.required("part"))));
  }

  private void history(Exchange exchange) throws IOException {
    exchange.json(Map.of("versions", mesh.admin.history().stream().map(Version::of).toList()));
  }

  private void where(Exchange exchange) throws IOException {
    long version = mesh.admin.stored(query(exchange)).getInfo().getVersion();
    if (version == 0) {
      throw noPolicyYet();
    }
    exchange.json(Reach.of(mesh.policy(version), exchange.required("category")));
  }

  private static HttpProblem noPolicyYet() {
    return new HttpProblem(404, "no policy had been applied by then");
  }

  private void pastChange(Exchange exchange) throws IOException {
    Policy after = mesh.policy(exchange.positive("version"));
    // Versions jump when a restored control plane is resumed.
    long before =
        mesh.admin.history().stream()
            .mapToLong(VersionInfo::getVersion)
            .filter(version -> version < after.version())
            .max()
            .orElse(0);
    exchange.json(diff(mesh.policy(before), after));
  }

  /** A short text can have a vast diff, through aliases or many purposes. */
  private Diff diff(Policy before, Policy after) {
    return Diff.within(2L * room.capacity(), before, after)
        .orElseThrow(
            () ->
                new HttpProblem(
                    413, "the diff is too large for the console; use 'pmesh policy diff'"));
  }

  private void preview(Exchange exchange) throws IOException {
    Change change = exchange.body(Change.newBuilder()).build();
    exchange.json(room.with(change.getYaml().length(), () -> preview(change, exchange)));
  }

  private Preview preview(Change change, Exchange exchange) {
    Policy current = mesh.admin.policy();
    Policy candidate = current.next(change.getYaml());
    CopiesView copies = unlessDown(() -> CopiesView.of(mesh.admin.copies(change)));
    Replay replay = unlessDown(() -> Replay.of(mesh.flows(exchange), current, candidate));
    return new Preview(current.version(), diff(current, candidate), replay, copies);
  }

  private static <T> @Nullable T unlessDown(Supplier<T> question) {
    try {
      return question.get();
    } catch (StatusRuntimeException down) {
      return null;
    }
  }

  private void apply(Exchange exchange) throws IOException {
    CommitRequest request = exchange.body(CommitRequest.newBuilder()).build();
    onBehalf(exchange, () -> mesh.admin.apply(request, progress -> {}));
  }

  private void approve(Exchange exchange) throws IOException {
    ApproveRequest request = exchange.body(ApproveRequest.newBuilder()).build();
    onBehalf(exchange, () -> mesh.admin.approve(request));
  }

  private void waive(Exchange exchange) throws IOException {
    WaiveRequest request = exchange.body(WaiveRequest.newBuilder()).build();
    onBehalf(exchange, () -> mesh.admin.waive(request));
  }

  private void shadow(Exchange exchange) throws IOException {
    ShadowRequest request = exchange.body(ShadowRequest.newBuilder()).build();
    onBehalf(
        exchange,
        () -> {
          mesh.admin.shadow(request.hasYaml() ? request.getYaml() : null);
          return Empty.getDefaultInstance();
        });
  }

  private static void onBehalf(Exchange exchange, Supplier<Message> call) throws IOException {
    exchange.json(OnBehalf.of(exchange.caller(), call));
  }

  private static PolicyQuery query(Exchange exchange) {
    PolicyQuery.Builder query = PolicyQuery.newBuilder();

    String at = exchange.parameter("at");
    if (exchange.parameter("version") != null) {
      query.setVersion(exchange.positive("version"));
    } else if (at != null) {
      query.setAtMillis(Moments.parse(at).toEpochMilli());
    }
    return query.build();
  }
}
