package dev.pmesh.console;

import com.google.protobuf.Empty;
import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Members;
import dev.pmesh.protocol.internal.link.OnBehalf;
import dev.pmesh.protocol.wire.MemberPurpose;
import java.io.IOException;
import java.util.List;
import java.util.function.BiFunction;

/** The routes for members' choices. The roots judge each call in its caller's name. */
record ConsentApi(Mesh mesh) {
  void addTo(Router router) {
    router.add("GET /api/v1/consent", Audience.STAFF, mesh.heavy(this::show));
    router.add(
        "POST /api/v1/consent/withdraw",
        Audience.KEY_HOLDERS,
        call -> choose(call, Choice::withdraw));
    router.add(
        "POST /api/v1/consent/grant", Audience.KEY_HOLDERS, call -> choose(call, Choice::grant));
  }

  private void show(Exchange exchange) throws IOException {
    long member = Members.refusalKey(exchange.required("member"));
    boolean destinations = exchange.parameter("destinations", "false").equals("true");
    exchange.json(
        OnBehalf.of(exchange.caller(), () -> mesh.admin.consent().show(member, destinations)));
  }

  private void choose(Exchange exchange, BiFunction<String, String, Choice> action)
      throws IOException {
    MemberPurpose body = exchange.body(MemberPurpose.newBuilder()).build();
    Choice choice = action.apply(body.getMember(), body.getPurpose());
    exchange.json(
        OnBehalf.of(
            exchange.caller(),
            () -> {
              mesh.admin.consent().apply(List.of(choice));
              return Empty.getDefaultInstance();
            }));
  }
}
