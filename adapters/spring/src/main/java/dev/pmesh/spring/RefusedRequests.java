package dev.pmesh.spring;

import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.RefusedException.Reason;
import jakarta.servlet.Filter;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs where a request met a refusal that no retry cures. The place or an address may depend on the
 * data, so unlike {@link RefusalLog}, this logs in the request's zone.
 */
final class RefusedRequests implements Filter {
  private static final Logger LOG = LoggerFactory.getLogger(RefusedRequests.class);

  @Override
  public void doFilter(ServletRequest request, ServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    try {
      chain.doFilter(request, response);
    } catch (IOException | ServletException | RuntimeException failure) {
      if (FlowException.behind(failure) instanceof RefusedException refusal
          && (refusal.reason() == Reason.UNTRACEABLE || refusal.reason() == Reason.NO_ZONE)) {
        LOG.warn("A request was refused", failure);
      }
      throw failure;
    }
  }
}
