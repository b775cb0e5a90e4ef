package dev.pmesh.http.webflux;

import java.util.List;
import org.springframework.beans.factory.config.BeanFactoryPostProcessor;
import org.springframework.beans.factory.support.BeanDefinitionRegistry;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingClass;
import org.springframework.context.annotation.Bean;

/**
 * The gateway takes the enforcer's gRPC as a wish for its filter from JSON to gRPC. That needs a
 * transport which the enforcer does not bring, and would stop the start.
 */
@AutoConfiguration
@ConditionalOnMissingClass("io.grpc.netty.NettyChannelBuilder")
public final class GatewayWithoutGrpc {
  @Bean
  static BeanFactoryPostProcessor pmeshGatewayWithoutGrpc() {
    return beans ->
        List.of("jsonToGRPCFilterFactory", "grpcSslConfigurer").stream()
            .filter(beans::containsBeanDefinition)
            .forEach(((BeanDefinitionRegistry) beans)::removeBeanDefinition);
  }
}
