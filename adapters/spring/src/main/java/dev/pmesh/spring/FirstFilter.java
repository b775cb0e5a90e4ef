package dev.pmesh.spring;

import jakarta.servlet.DispatcherType;
import jakarta.servlet.Filter;
import java.util.EnumSet;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.core.Ordered;
import org.springframework.core.PriorityOrdered;

/** Spring sorts this before the application's own, even those of the highest precedence. */
final class FirstFilter<F extends Filter> extends FilterRegistrationBean<F>
    implements PriorityOrdered {
  FirstFilter(F filter, int place) {
    super(filter);
    setOrder(Ordered.HIGHEST_PRECEDENCE + place);
    setDispatcherTypes(EnumSet.allOf(DispatcherType.class));
  }
}
