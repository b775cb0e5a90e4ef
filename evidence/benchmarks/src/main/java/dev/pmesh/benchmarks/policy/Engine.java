package dev.pmesh.benchmarks.policy;

import com.cedarpolicy.BasicAuthorizationEngine;
import com.cedarpolicy.model.AuthorizationRequest;
import com.cedarpolicy.model.entity.Entity;
import com.cedarpolicy.model.policy.PolicySet;
import com.cedarpolicy.value.CedarList;
import com.cedarpolicy.value.EntityUID;
import com.cedarpolicy.value.PrimString;
import com.cedarpolicy.value.Value;
import com.google.common.collect.ImmutableSet;
import com.googlecode.aviator.runtime.function.FunctionUtils;
import com.googlecode.aviator.runtime.type.AviatorBoolean;
import com.googlecode.aviator.runtime.type.AviatorObject;
import dev.cel.bundle.Cel;
import dev.cel.bundle.CelFactory;
import dev.cel.common.CelFunctionDecl;
import dev.cel.common.CelOverloadDecl;
import dev.cel.common.types.ListType;
import dev.cel.common.types.SimpleType;
import dev.cel.parser.CelStandardMacro;
import dev.cel.runtime.CelFunctionBinding;
import dev.cel.runtime.CelRuntime;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Target;
import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Verdict;
import dev.pmesh.testkit.TestMesh;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.accumulo.access.Access;
import org.apache.accumulo.access.AccessEvaluator;
import org.casbin.jcasbin.main.CachedEnforcer;
import org.casbin.jcasbin.model.Model;
import org.casbin.jcasbin.util.function.CustomFunction;

/**
 * Engines that decide whether all of a label's categories may go to the receiver. Each has its
 * label in the form that it decides quickest.
 */
public enum Engine {
  /** The whole check of a real enforcer: lease clock, mask and flow counter. */
  PMESH {
    @Override
    Decider<?> prepare(TestMesh mesh) {
      Gate gate = mesh.enforcer(Scenario.RECEIVER).gate();
      Target self = gate.self();
      return Decider.ofLabels(
          mesh.policy(), label -> gate.tryCheck(label, self, Scenario.SENDER, "") == null);
    }
  },

  /** Only the policy's part of that check, which is all that the other engines do. */
  PMESH_MASK {
    @Override
    Decider<?> prepare(TestMesh mesh) {
      Destination destination = mesh.policy().destination(Scenario.RECEIVER);
      return Decider.ofLabels(mesh.policy(), label -> destination.check(label) == Verdict.ALLOW);
    }
  },

  /** Bare names, not validated first. Quotes or alternatives cost it up to three times as much. */
  ACCUMULO {
    @Override
    Decider<?> prepare(TestMesh mesh) {
      AccessEvaluator evaluator = Access.builder().build().newEvaluator(Scenario.permittedNames());
      return Decider.<String>ofText(text -> text, evaluator::canAccess);
    }
  },

  /** Its best case: the whole label is one request, and every timed call hits its cache. */
  JCASBIN {
    @Override
    Decider<?> prepare(TestMesh mesh) {
      var enforcer = new CachedEnforcer(Model.newModelFromString(CASBIN_MODEL));
      enforcer.enableLog(false);
      enforcer.addFunction("allPermitted", new AllPermitted());
      enforcer.addPolicy(Scenario.RECEIVER);
      return Decider.<String>ofText(
          text -> text, label -> enforcer.enforce(label, Scenario.RECEIVER));
    }
  },

  /** A function looks the category up, which is far quicker in CEL than a map variable. */
  CEL {
    @Override
    Decider<?> prepare(TestMesh mesh) throws Exception {
      ImmutableSet<String> permitted = ImmutableSet.copyOf(Scenario.permittedNames());
      Cel cel =
          CelFactory.plannerCelBuilder()
              .setStandardMacros(CelStandardMacro.ALL)
              .addVar("label", ListType.create(SimpleType.STRING))
              .addFunctionDeclarations(
                  CelFunctionDecl.newFunctionDeclaration(
                      "permitted",
                      CelOverloadDecl.newGlobalOverload(
                          "permitted", SimpleType.BOOL, SimpleType.STRING)))
              .addFunctionBindings(
                  CelFunctionBinding.from("permitted", String.class, permitted::contains))
              .build();
      CelRuntime.Program program =
          cel.createProgram(cel.compile("label.all(c, permitted(c))").getAst());
      return Decider.<Map<String, Object>>ofText(
          text -> Map.of("label", Decider.names(text)), input -> (Boolean) program.eval(input));
    }
  },

  /** Through JNI, with its parsed policy cached. */
  CEDAR {
    @Override
    Decider<?> prepare(TestMesh mesh) throws Exception {
      String barred = barred().collect(Collectors.joining("\",\"", "[\"", "\"]"));
      PolicySet policies =
          PolicySet.parsePolicies(
              "permit(principal, action, resource) unless { context.label.containsAny("
                  + barred
                  + ") };");
      policies.cache();
      var engine = new BasicAuthorizationEngine();
      EntityUID service = EntityUID.parse("Service::\"ads\"").orElseThrow();
      EntityUID action = EntityUID.parse("Action::\"receive\"").orElseThrow();
      return Decider.<AuthorizationRequest>ofText(
          text -> {
            var label =
                new CedarList(Decider.names(text).stream().<Value>map(PrimString::new).toList());
            return new AuthorizationRequest(
                service, action, service, Map.<String, Value>of("label", label));
          },
          request ->
              engine
                  .isAuthorized(request, policies, Set.<Entity>of())
                  .success
                  .orElseThrow()
                  .isAllowed());
    }
  };

  private static final String CASBIN_MODEL =
      """
      [request_definition]
      r = label, to
      [policy_definition]
      p = to
      [policy_effect]
      e = some(where (p.eft == allow))
      [matchers]
      m = r.to == p.to && allPermitted(r.label)
      """;

  abstract Decider<?> prepare(TestMesh mesh) throws Exception;

  private static Stream<String> barred() {
    return IntStream.range(0, Scenario.CATEGORIES)
        .filter(id -> !Scenario.permitted(id))
        .mapToObj(Scenario::category);
  }

  private static final class AllPermitted extends CustomFunction {
    private final Set<String> permitted = Scenario.permittedNames();

    @Override
    public String getName() {
      return "allPermitted";
    }

    @Override
    public AviatorObject call(Map<String, Object> environment, AviatorObject label) {
      List<String> names = Decider.names(FunctionUtils.getStringValue(label, environment));
      return AviatorBoolean.valueOf(permitted.containsAll(names));
    }
  }
}
