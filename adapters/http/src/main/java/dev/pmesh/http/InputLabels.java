package dev.pmesh.http;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.PerVersion;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.RequestSources;
import dev.pmesh.policy.RequestSources.Source;
import dev.pmesh.policy.Subjects;
import jakarta.servlet.http.HttpServletRequest;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives a request the sources of its path and fields, before any of the application's code sees it.
 * That holds for a service's too, since a gateway may not know what it passes on.
 */
final class InputLabels extends PerVersion<RequestSources, RuntimeException> {
  private final Enforcer enforcer;

  InputLabels(Enforcer enforcer) {
    this.enforcer = enforcer;
  }

  @Override
  protected RequestSources lookUp(Policy policy) {
    return new RequestSources(policy, enforcer.service());
  }

  /**
   * Raises the request's zone, or says why the request may not come in.
   *
   * @param fromThePublic nothing else says what such a caller sends, so its path must be listed
   */
  @Nullable FlowException admit(RequestInput sent, Link caller, Zone zone, boolean fromThePublic) {
    try {
      RequestSources all = under(enforcer.boundary().policy());
      if (all.isEmpty() && !fromThePublic) {
        return null;
      }
      String method = sent.request().getMethod();
      Set<Source> there = new LinkedHashSet<>();
      boolean listed = true;
      for (String path : sent.paths()) {
        List<Source> sources = all.at(path);
        there.addAll(sources);
        listed &= !fromThePublic || lists(sources, method) || lists(sources, sent.meantMethod());
      }
      if (!listed) {
        // The audit gets the method only. A path may hold data.
        caller.receiveUnlabelled(zone, RequestSources.UNLISTED, method).orThrow();
      }
      for (Source source : there) {
        if ((source.isFor(method) || sent.mayChangeMethod()) && sent.mayHave(source)) {
          enter(source, sent, zone);
        }
      }
      sent.ofReferrers(all).forEach(source -> enter(source, sent, zone));
      return null;
    } catch (FlowException denied) {
      return denied;
    }
  }

  /** The application has passed the request on to another path, whose sources it gains. */
  void dispatched(HttpServletRequest request, Link caller, Zone zone) {
    FlowException denied = admit(RequestInput.withUnreadBody(request), caller, zone, false);
    if (denied != null) {
      throw denied;
    }
  }

  private static boolean lists(List<Source> sources, String method) {
    return sources.stream().anyMatch(source -> source.lists(method));
  }

  private void enter(Source source, RequestInput sent, Zone zone) {
    if (!sent.entered().contains(source)) {
      // The member whom the caller named. A caller that is nobody's does not make its input so.
      Label whose = zone.label().subjects().equals(Subjects.NOBODY) ? Label.PUBLIC : zone.label();
      try (Scope scope = zone.bind()) {
        enforcer.enter(source.route(), whose).close();
      }
      sent.entered().add(source);
    }
  }
}
